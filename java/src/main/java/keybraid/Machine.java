package keybraid;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The connections to one machine. Each call in progress has one of its own, which is then kept. */
final class Machine {
    /** How long a call that nobody waits for may go on, to save the machine a handshake. */
    private static final long FINISH_WITHIN = Threads.millis(1000);
    /** Callers lose a machine together, and must not all shake hands with it in the second that it returns. */
    private static final long REDIAL_SPARE_WITHIN = Threads.millis(6000);

    private final URI url;
    private final Tls tls;
    private final Deque<Connection> idle = new ArrayDeque<>();
    /** The calls that have no connection yet, each with the way to give it one. */
    private final Deque<CompletableFuture<Connection>> waiting = new ArrayDeque<>();

    private int dialling;
    private long redialAt = System.nanoTime();
    private boolean isClosed;

    Machine(String text, Tls tls) {
        try {
            url = new URI(text);
        } catch (URISyntaxException cause) {
            throw badUrl(text);
        }
        if (!"https".equals(url.getScheme()) || url.getHost() == null || url.getPort() > 65_535) {
            throw badUrl(text);
        }
        this.tls = tls;
    }

    static IllegalArgumentException badUrl(String text) {
        return new IllegalArgumentException('"' + text + "\" is not an address like https://host:port");
    }

    CompletableFuture<Outcome> ask(Attempt attempt) {
        return borrow(attempt)
                .thenComposeAsync(connection -> send(connection, attempt), Threads.WORKERS)
                .exceptionally(failure -> Outcome.of(failure.getCause()));
    }

    private CompletableFuture<Outcome> send(Connection connection, Attempt attempt) {
        if (attempt.isOver()) {
            keep(connection);
            return new CompletableFuture<>();
        }
        var done = new CompletableFuture<Void>();
        attempt.accepted.thenRun(() -> {
            if (!done.isDone()) {
                var timer = Threads.after(FINISH_WITHIN, () -> giveUp(connection));
                done.thenRun(() -> timer.cancel(false));
            }
        });
        try {
            Reply reply = connection.send(attempt.request);
            done.complete(null);
            // The next request on it says that this reply was read, which is untrue until the caller has the keys.
            if (attempt.request.collects() && reply.isSuccess()) {
                attempt.accepted.thenAccept(isAccepted -> {
                    if (isAccepted) {
                        keep(connection);
                    } else {
                        connection.reset();
                    }
                });
            } else {
                keep(connection);
            }
            return CompletableFuture.completedFuture(Outcome.of(reply));
        } catch (IOException | Reply.Malformed failure) {
            done.complete(null);
            giveUp(connection);
            // The machine may only have closed it while it was idle.
            boolean mayBeStale = connection.wasKept && failure instanceof IOException && !attempt.isOver();
            return mayBeStale ? ask(attempt) : CompletableFuture.completedFuture(Outcome.of(failure));
        }
    }

    /** If this one is dead, so most likely are the others. */
    private void giveUp(Connection connection) {
        connection.reset();
        takeIdle().forEach(Machine::part);
    }

    /** A dial outlives a call that is abandoned, or short deadlines would never get through a handshake. */
    private synchronized CompletableFuture<Connection> borrow(Attempt attempt) {
        if (!idle.isEmpty()) {
            idle.peek().wasKept = true;
            return CompletableFuture.completedFuture(idle.pop());
        }
        var place = new CompletableFuture<Connection>();
        waiting.add(place);
        attempt.accepted.thenRun(() -> leave(place));
        if (dialling < waiting.size()) {
            dial();
        }
        return place;
    }

    private synchronized void leave(CompletableFuture<Connection> place) {
        waiting.remove(place);
    }

    /** So that a takeover does not begin with every application's handshake. */
    synchronized void keepWarm() {
        if (idle.isEmpty() && dialling == 0 && System.nanoTime() - redialAt >= 0) {
            redialAt = System.nanoTime() + ThreadLocalRandom.current().nextLong(REDIAL_SPARE_WITHIN);
            dial();
        }
    }

    private void dial() {
        dialling++;
        Threads.WORKERS.execute(() -> {
            try {
                Connection connection = new Connection(url, tls);
                synchronized (this) {
                    dialling--;
                    keep(connection);
                }
            } catch (IOException | RuntimeException failure) {
                CompletableFuture<Connection> place;
                synchronized (this) {
                    dialling--;
                    place = waiting.poll();
                }
                if (place != null) {
                    place.completeExceptionally(failure);
                }
            }
        });
    }

    private synchronized void keep(Connection connection) {
        if (isClosed || !connection.isReusable()) {
            connection.reset();
        } else if (waiting.isEmpty()) {
            idle.push(connection);
        } else {
            waiting.poll().complete(connection);
        }
    }

    private synchronized List<Connection> takeIdle() {
        var all = List.copyOf(idle);
        idle.clear();
        return all;
    }

    CompletableFuture<Void> close(boolean showsReading) {
        synchronized (this) {
            isClosed = true;
        }
        List<Connection> all = takeIdle();
        if (!showsReading) {
            all.forEach(Connection::reset);
        }
        return CompletableFuture.allOf(all.stream().map(Machine::part).toArray(CompletableFuture[]::new));
    }

    /** Ends a connection with one more request, which shows that its last reply was read. */
    private static CompletableFuture<Void> part(Connection connection) {
        var timer = Threads.after(2 * FINISH_WITHIN, connection::reset);
        Runnable part = () -> {
            try {
                connection.send(Request.NOTHING);
            } catch (IOException | Reply.Malformed failure) {
                // The node then keeps the last keys for their lifetime, which loses nothing.
            } finally {
                timer.cancel(false);
                connection.reset();
            }
        };
        return CompletableFuture.runAsync(part, Threads.WORKERS);
    }
}

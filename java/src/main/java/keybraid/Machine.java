package keybraid;

import java.io.IOException;
import java.net.MalformedURLException;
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
    /** A call that is abandoned after this much silence most likely has a dead connection. */
    private static final long DEAD_AFTER = Threads.millis(500);
    /** A later call waits for no dial that is older. It is less than the first try's patience. */
    private static final long DIAL_AWAITED_FOR = Threads.millis(1500);
    /** Callers lose a machine together, and must not all shake hands with it in the second that it returns. */
    private static final long REDIAL_SPARE_WITHIN = Threads.millis(6000);

    private final URI url;
    private final Tls tls;
    private final Deque<Connection> idle = new ArrayDeque<>();
    /** The calls that have no connection yet, each with the way to give it one. */
    private final Deque<CompletableFuture<Connection>> waiting = new ArrayDeque<>();

    /** When each dial in progress began. */
    private final Deque<Long> dials = new ArrayDeque<>();

    private long redialAt = System.nanoTime();
    /** Until then, word that the machine is back does not bring that forward again. */
    private long hurriedUntil = System.nanoTime();

    private boolean isClosed;

    Machine(String text, Tls tls) {
        try {
            url = new URI(text);
            if (!"https".equals(url.getScheme()) || url.toURL().getHost().isEmpty() || url.toURL().getPort() > 65_535) {
                throw badUrl(text);
            }
        } catch (URISyntaxException | MalformedURLException cause) {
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
        long began = System.nanoTime();
        var done = new CompletableFuture<Void>();
        attempt.accepted.thenRun(() -> {
            if (!done.isDone()) {
                if (System.nanoTime() - began >= DEAD_AFTER) {
                    partWithIdleSince(began);
                }
                var timer = Threads.after(FINISH_WITHIN, connection::reset);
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
            connection.reset();
            partWithIdleSince(began);
            // The machine may only have closed it while it was idle.
            boolean mayBeStale = connection.wasKept && failure instanceof IOException && !attempt.isOver();
            return mayBeStale ? ask(attempt) : CompletableFuture.completedFuture(Outcome.of(failure));
        }
    }

    /**
     * A connection has been dead since then, so most likely are those that have lain idle. One that has served a call
     * since is sound, and its caller may not have saved that call's keys yet.
     */
    private synchronized void partWithIdleSince(long time) {
        var suspects = idle.stream().filter(connection -> connection.idleSince - time <= 0).toList();
        idle.removeAll(suspects);
        suspects.forEach(Machine::part);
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
        if (awaitedDials() < waiting.size()) {
            dial();
        }
        return place;
    }

    private synchronized void leave(CompletableFuture<Connection> place) {
        waiting.remove(place);
    }

    /** So that a takeover does not begin with every application's handshake. */
    synchronized void keepWarm() {
        if (idle.isEmpty() && awaitedDials() == 0 && System.nanoTime() - redialAt >= 0) {
            redialAt = System.nanoTime() + ThreadLocalRandom.current().nextLong(REDIAL_SPARE_WITHIN);
            dial();
        }
    }

    /** Its partner says that it has come back. A caller that cannot reach it heeds that only once. */
    synchronized void onBack(long dialWithin) {
        long now = System.nanoTime();
        if (idle.isEmpty() && awaitedDials() == 0 && now - hurriedUntil >= 0) {
            hurriedUntil = now + REDIAL_SPARE_WITHIN;
            if (redialAt - now > dialWithin) {
                redialAt = now + ThreadLocalRandom.current().nextLong(dialWithin + 1);
            }
        }
    }

    synchronized boolean hasIdleConnection() {
        return !idle.isEmpty();
    }

    private long awaitedDials() {
        long now = System.nanoTime();
        return dials.stream().filter(began -> now - began < DIAL_AWAITED_FOR).count();
    }

    private void dial() {
        Long began = System.nanoTime();
        dials.add(began);
        Threads.WORKERS.execute(() -> {
            try {
                Connection connection = new Connection(url, tls);
                synchronized (this) {
                    dials.remove(began);
                    keep(connection);
                }
            } catch (IOException | RuntimeException failure) {
                CompletableFuture<Connection> place;
                synchronized (this) {
                    dials.remove(began);
                    place = awaitedDials() < waiting.size() ? waiting.poll() : null;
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
            connection.idleSince = System.nanoTime();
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

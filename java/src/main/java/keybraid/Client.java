package keybraid;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * An application's client for its Keybraid node. Threads can share one.
 *
 * <p>Every call carries an {@code Idempotency-Key} and is retried until its deadline, so a lost reply or a restarting
 * node neither wastes a key nor leaves the two applications with different ones. Given both URLs of a node that has a
 * standby, it uses whichever machine answers. Given a recovery site's too, it follows its application there and back.
 *
 * <pre>{@code
 * var alice = Client.open("https://a.example:8443", Path.of("ca.pem"), Path.of("alice.pem"), Path.of("alice.key"));
 * Key key = alice.newKey("bob");
 *
 * // Alice tells Bob the ID, which is no secret.
 * Key same = bob.collectKey("alice", key.id());
 * }</pre>
 */
public final class Client implements AutoCloseable {
    private static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(5);
    /** A clock cannot count much further. */
    private static final Duration LONGEST_DEADLINE = Duration.ofSeconds(Integer.MAX_VALUE);
    /** A longer try most likely has a dead connection. It may have a slow line, so the next gets twice as long. */
    private static final long FIRST_PATIENCE = Threads.millis(2000);
    /** A running node answers within this, so the last try begins this long before the deadline. */
    private static final long LAST_TRY = Threads.millis(200);

    private static final long FIRST_PAUSE = Threads.millis(10);
    private static final long LONGEST_PAUSE = Threads.millis(1000);

    private final Sites sites;
    private final Tokens tokens;
    private final Pauses pauses;
    private final long deadline;

    /**
     * It does not connect until the first call. For a node with a standby, {@code url} is both machines' URLs with a
     * comma between. Those of a recovery site follow a semicolon.
     *
     * @throws IllegalArgumentException if a URL is not like {@code https://host:port}
     */
    public Client(String url, Identity identity, Trust trust) throws GeneralSecurityException {
        this(new Sites(url, new Tls(identity, trust)), new Tokens(), new Pauses(), DEFAULT_DEADLINE.toNanos());
    }

    private Client(Sites sites, Tokens tokens, Pauses pauses, long deadline) {
        this.sites = sites;
        this.tokens = tokens;
        this.pauses = pauses;
        this.deadline = deadline;
    }

    /** From the PEM files that enrolment makes. */
    public static Client open(String url, Path ca, Path cert, Path key) throws IOException, GeneralSecurityException {
        return new Client(url, Identity.fromPem(cert, key), Trust.fromPem(ca));
    }

    /** This same client, but its calls may take so long, retries included. The default is 5 s. */
    public Client withDeadline(Duration deadline) {
        if (deadline.isNegative() || deadline.isZero()) {
            throw new IllegalArgumentException("a deadline must be positive");
        }
        return new Client(sites, tokens, pauses, (deadline.compareTo(LONGEST_DEADLINE) < 0 ? deadline : LONGEST_DEADLINE).toNanos());
    }

    public Status status(String slave) throws KeybraidException, InterruptedException {
        return call(Request.status(slave), Reply::toStatus);
    }

    /** One 256-bit key that {@code slave} can collect by its ID. */
    public Key newKey(String slave) throws KeybraidException, InterruptedException {
        return newKeys(slave, Want.ONE).get(0);
    }

    /** All the keys asked for, or none. */
    public List<Key> newKeys(String slave, Want want) throws KeybraidException, InterruptedException {
        return call(Request.newKeys(slave, want), reply -> {
            List<Key> keys = reply.toKeys();
            return checked(keys, keys.size() == want.count() && keys.stream().allMatch(key -> key.bits() == want.bits()));
        });
    }

    /** See {@link #collectKeys}. */
    public Key collectKey(String master, UUID id) throws KeybraidException, InterruptedException {
        return collectKeys(master, List.of(id)).get(0);
    }

    /**
     * The keys in the order of {@code ids}, or none. Each is given until it is finished. After a failure or an interruption, ask
     * this client again for those IDs, in any order or in parts. A key that may have been collected before says so.
     */
    public List<Key> collectKeys(String master, List<UUID> ids) throws KeybraidException, InterruptedException {
        List<UUID> wanted = List.copyOf(ids);
        try (Tokens.Loan loan = tokens.lend(master, wanted)) {
            List<Key> collected = call(Request.collect(master, wanted, loan.token), reply -> {
                var keys = reply.toKeys().stream().sorted(Comparator.comparingInt(key -> wanted.indexOf(key.id()))).toList();
                return checked(keys, keys.stream().map(Key::id).toList().equals(wanted));
            });
            loan.spend();
            return collected;
        }
    }

    /**
     * Shows the node that every reply has been read, so that no other caller gets a collected key again. Use it once the
     * keys are safe, and otherwise {@link #abort}.
     */
    @Override
    public void close() {
        sites.close(true).completeOnTimeout(null, Math.min(FIRST_PATIENCE, deadline), TimeUnit.NANOSECONDS).join();
    }

    /** Ends the client as a crash would, so that the last keys can be collected again. A later {@link #close} does nothing. */
    public void abort() {
        sites.close(false);
    }

    private static List<Key> checked(List<Key> keys, boolean areAsAsked) {
        if (!areAsAsked) {
            throw new Reply.Malformed("its keys are not those asked for");
        }
        return keys;
    }

    private <T> T call(Request request, Function<Reply, T> read) throws KeybraidException, InterruptedException {
        long end = System.nanoTime() + deadline;
        long pause = FIRST_PAUSE;
        long patience = FIRST_PATIENCE;
        KeybraidException error = null;
        while (true) {
            long wait = pause;
            try (Attempt attempt = new Attempt(request)) {
                Outcome outcome = pauses.refusal(request).orElse(null);
                if (outcome == null) {
                    long limit = Math.min(patience, end - System.nanoTime());
                    outcome = pauses.heed(request, sites.ask(attempt).get(limit, TimeUnit.NANOSECONDS));
                }
                if (outcome.isServed()) {
                    return attempt.accept(read.apply(outcome.reply()));
                }
                error = outcome.toError();
                // Only with this reason does the node know how long it will be.
                if (outcome.refusal() == Refusal.WARMING_UP) {
                    wait = Math.max(pause, TimeUnit.SECONDS.toNanos(outcome.reply().retryAfterSeconds()));
                }
                wait = Math.max(wait, pauses.nanosLeft(request));
            } catch (TimeoutException late) {
                patience *= 2;
                // A try that the deadline cuts short says less than the one before.
                if (error == null || end - System.nanoTime() > 0) {
                    error = new NoAnswerException("it timed out", true, late);
                }
            } catch (Reply.Malformed malformed) {
                error = Outcome.of(malformed).toError();
            } catch (ExecutionException defect) {
                throw new IllegalStateException(defect.getCause());
            }
            long spare = end - System.nanoTime() - Math.min(LAST_TRY, deadline / 4);
            if (!error.isTemporary() || spare <= 0) {
                throw error;
            }
            TimeUnit.NANOSECONDS.sleep(Math.min(wait, spare));
            pause = Math.min(2 * pause, LONGEST_PAUSE);
        }
    }
}

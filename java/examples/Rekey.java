import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import keybraid.Client;
import keybraid.Key;
import keybraid.KeybraidException;

/**
 * Alice and Bob rekey on four threads until the input ends, and print the count so far after each hundred. Bob gives up on
 * his first tries after 2 ms, which loses keys with a plain HTTP client. Its arguments are the two nodes' URLs.
 */
public final class Rekey {
    private static final int THREADS = 4;
    private static final int HASTY_TRIES = 3;

    private static final AtomicInteger rekeys = new AtomicInteger();
    private static final AtomicInteger timeouts = new AtomicInteger();
    private static final AtomicInteger repeats = new AtomicInteger();
    private static volatile boolean goesOn = true;

    public static void main(String[] urls) throws Exception {
        var seen = ConcurrentHashMap.<UUID>newKeySet();
        try (Client alice = open(urls[0], "alice"); Client bob = open(urls[1], "bob")) {
            Callable<Void> rekey = () -> {
                while (goesOn) {
                    try (Key key = alice.newKey("bob"); Key same = collect(bob, key.id())) {
                        if (!seen.add(key.id()) || !Arrays.equals(key.bytes(), same.bytes())) {
                            throw new AssertionError(key + " came twice, or differs at the two ends");
                        }
                        repeats.addAndGet(same.marks().possibleRepeat() ? 1 : 0);
                    }
                    if (rekeys.incrementAndGet() % 100 == 0) {
                        System.out.println(rekeys);
                    }
                    Thread.sleep(20);
                }
                return null;
            };
            var pool = Executors.newFixedThreadPool(THREADS);
            var threads = Collections.nCopies(THREADS, rekey).stream().map(pool::submit).toList();
            pool.shutdown();
            System.in.readAllBytes();
            goesOn = false;
            for (Future<Void> thread : threads) {
                thread.get();
            }
        }
        System.out.printf("%s keys, %s timeouts, %s possible repeats, and no key lost%n", rekeys, timeouts, repeats);
    }

    private static Client open(String url, String name) throws Exception {
        Path apps = Path.of("net/apps");
        return Client.open(url, Path.of("net/ca.pem"), apps.resolve(name + ".pem"), apps.resolve(name + ".key"))
                .withDeadline(Duration.ofMinutes(1));
    }

    private static Key collect(Client bob, UUID id) throws KeybraidException, InterruptedException {
        for (int tries = 0; tries < HASTY_TRIES; tries++) {
            try {
                return bob.withDeadline(Duration.ofMillis(2)).collectKey("alice", id);
            } catch (KeybraidException failure) {
                if (!failure.isTemporary()) {
                    throw failure;
                }
                timeouts.incrementAndGet();
            }
        }
        return bob.collectKey("alice", id);
    }
}

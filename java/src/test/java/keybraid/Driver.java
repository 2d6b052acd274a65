package keybraid;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Scanner;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

/** The Java client, as {@code crates/client/tests/suite} drives it. For a PKCS#12 file, the key is its password. */
final class Driver {
    private Driver() {}

    public static void main(String[] args) throws InterruptedException {
        Client opened;
        try {
            var identity = args[2].endsWith(".p12")
                    ? Identity.fromPkcs12(Path.of(args[2]), args[3].toCharArray())
                    : Identity.fromPem(Path.of(args[2]), Path.of(args[3]));
            opened = new Client(args[0], identity, Trust.fromPem(Path.of(args[1])));
        } catch (IOException | GeneralSecurityException cause) {
            System.out.println("bad-credentials");
            return;
        }
        try (Client client = opened.withDeadline(Duration.ofMillis(Long.parseLong(args[4])))) {
            System.out.println("ready");
            for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
                System.out.println(answer(client, lines.nextLine().split(" ")));
            }
        }
    }

    private static String answer(Client client, String[] words) throws InterruptedException {
        try {
            return switch (words[0]) {
                case "new" -> listed(client.newKeys(
                        words[1], new Want(Integer.parseInt(words[2]), Integer.parseInt(words[3]), words[4].equals("true"))));
                case "collect" -> listed(client.collectKeys(words[1], Arrays.stream(words).skip(2).map(UUID::fromString).toList()));
                case "crowd" -> crowd(client, words[1]);
                default -> {
                    Status status = client.status(words[1]);
                    yield "status " + status.slaveSaeId() + " " + status.keySize();
                }
            };
        } catch (RefusedException refusal) {
            return "refused " + refusal.reason();
        } catch (RejectedException rejection) {
            return "rejected " + rejection.status();
        } catch (KeybraidException silence) {
            return "no-answer " + silence.isTemporary();
        }
    }

    /** Asks from several threads at once, which leaves the client with several connections. */
    private static String crowd(Client client, String slave) throws InterruptedException {
        var threads = Executors.newCachedThreadPool();
        threads.invokeAll(Collections.<Callable<Status>>nCopies(4, () -> client.status(slave)));
        threads.shutdown();
        return "done";
    }

    private static String listed(List<Key> keys) {
        Key.Marks marks = keys.get(0).marks();
        String all = keys.stream().map(key -> key.id() + ":" + HexFormat.of().formatHex(key.bytes())).collect(joining(" "));
        return "keys " + marks.shielded() + " " + marks.possibleRepeat() + " " + all;
    }
}

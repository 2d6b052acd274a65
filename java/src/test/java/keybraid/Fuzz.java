package keybraid;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Random;

/** Gives the parsers seeded changes to good inputs. Its arguments are PEM files, each with a key and its certificate. */
final class Fuzz {
    private static final String SECRET = "c2VjcmV0c2VjcmV0c2VjcmV0";
    private static final List<String> BODIES = List.of(
            "{\"keys\":[{\"key_ID\":\"19cb7e04-ca00-8000-8000-17cbe0469637\",\"key\":\"" + SECRET + "\"}],"
                    + "\"key_container_extension\":{\"keybraid_shielded\":true}}",
            "{\"message\":\"no\",\"details\":[{\"keybraid_reason\":\"shortage\"}]}");
    private static final List<String> AWKWARD =
            List.of("", "-1", "1e999", "99999999999", "\r\n", "\r\n\r\n", "[".repeat(20_000), "\"", ":", "null", "-----END ", "\0");

    private static final Random RANDOM = new Random(1);

    private Fuzz() {}

    public static void main(String[] files) throws IOException, GeneralSecurityException {
        if (!read(reply(200, BODIES.get(0))) || !read(reply(503, BODIES.get(1)))) {
            throw new AssertionError("an example is not accepted");
        }
        for (int count = 0; count < 20_000; count++) {
            int status = count % 2 == 0 ? 200 : 503;
            read(mutate(reply(status, BODIES.get(count % 2))));
            read(reply(status, mutate(BODIES.get(count % 2))));
        }
        for (String name : files) {
            Path file = Path.of(name);
            Identity.fromPem(file, file);
            String text = Files.readString(file, ISO_8859_1);
            for (int count = 0; count < 500; count++) {
                Path changed = Files.writeString(Path.of(name + ".changed"), mutate(text), ISO_8859_1);
                try {
                    Trust.fromPem(changed);
                    Identity.fromPem(changed, changed);
                } catch (GeneralSecurityException refusal) {
                    // Any other exception ends the program.
                }
            }
        }
    }

    private static String reply(int status, String body) {
        return "HTTP/1.1 " + status + " x\r\nRetry-After: 1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String mutate(String input) {
        var text = new StringBuilder(input);
        for (int count = RANDOM.nextInt(3); count >= 0; count--) {
            int at = RANDOM.nextInt(text.length());
            switch (RANDOM.nextInt(3)) {
                case 0 -> text.replace(at, at + RANDOM.nextInt(4), AWKWARD.get(RANDOM.nextInt(AWKWARD.size())));
                case 1 -> text.setCharAt(at, (char) RANDOM.nextInt(256));
                default -> text.setCharAt(at, (char) ('A' + RANDOM.nextInt(26)));
            }
        }
        return text.toString();
    }

    private static boolean read(String text) {
        try {
            var outcome = Outcome.of(Reply.read(new ByteArrayInputStream(text.getBytes(ISO_8859_1))));
            outcome.reply().retryAfterSeconds();
            return outcome.isServed() ? !outcome.reply().toKeys().isEmpty() : outcome.toError().isTemporary();
        } catch (IOException | Reply.Malformed refusal) {
            if (refusal.getCause() != null || refusal.getMessage().contains(SECRET.substring(0, 8))) {
                throw new AssertionError("an error quotes the reply", refusal);
            }
            return false;
        }
    }
}

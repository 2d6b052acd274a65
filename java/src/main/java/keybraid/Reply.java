package keybraid;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A node's reply, which always states its length. */
final class Reply {
    private static final int MAX_HEAD_BYTES = 16 << 10;
    /** The largest batch takes a sixth of this. */
    private static final int MAX_BODY_BYTES = 1 << 20;

    private static final int MAX_MESSAGE_CHARS = 300;
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.1 ([2-5][0-9]{2})( .*)?");
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,9}");

    /** It never quotes the reply, which may hold keys. */
    static final class Malformed extends RuntimeException {
        private static final long serialVersionUID = 1;

        Malformed(String why) {
            super("the reply is malformed: " + why);
        }
    }

    private final int status;
    private final Map<String, String> headers;
    private final JsonObject body;

    private Reply(int status, Map<String, String> headers, JsonObject body) {
        this.status = status;
        this.headers = headers;
        this.body = body;
    }

    static Reply read(InputStream input) throws IOException {
        String[] lines = readHead(input).split("\r\n", -1);
        var statusLine = STATUS_LINE.matcher(lines[0]);
        if (!statusLine.matches()) {
            throw new Malformed("it is not HTTP/1.1");
        }
        var headers = new HashMap<String, String>();
        for (int at = 1; at < lines.length; at++) {
            String[] parts = lines[at].toLowerCase(Locale.ROOT).split(":", 2);
            if (parts.length < 2) {
                throw new Malformed("a header has no colon");
            }
            headers.merge(parts[0], parts[1].strip(), (first, second) -> first + "," + second);
        }
        int length = number(headers.get("content-length"))
                .filter(it -> it <= MAX_BODY_BYTES && !headers.containsKey("transfer-encoding"))
                .orElseThrow(() -> new Malformed("it states no length, or too great a one"));
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw new EOFException("the connection ended inside a reply");
        }
        return new Reply(Integer.parseInt(statusLine.group(1)), headers, parse(bytes));
    }

    private static String readHead(InputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.length() < MAX_HEAD_BYTES) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException("the connection has ended");
            }
            head.append((char) next);
            if (next == '\n' && head.indexOf("\r\n\r\n", head.length() - 4) >= 0) {
                return head.substring(0, head.length() - 4);
            }
        }
        throw new Malformed("its head is too long");
    }

    private static Optional<Integer> number(String text) {
        return Optional.ofNullable(text).filter(NUMBER.asMatchPredicate()).map(Integer::valueOf);
    }

    /** An error's status counts even if its body says nothing. */
    private static JsonObject parse(byte[] bytes) {
        try {
            return JsonParser.parseString(new String(bytes, UTF_8)) instanceof JsonObject body ? body : new JsonObject();
        } catch (JsonParseException notJson) {
            return new JsonObject();
        }
    }

    /** Gson and the decoders throw many kinds, and their messages quote what they were given. */
    private <T> Optional<T> find(Function<JsonObject, T> read) {
        try {
            return Optional.ofNullable(read.apply(body));
        } catch (RuntimeException missingOrOdd) {
            return Optional.empty();
        }
    }

    private Optional<String> detail(String name) {
        return find(it -> text(it.getAsJsonArray("details").get(0).getAsJsonObject(), name));
    }

    private static String text(JsonObject object, String name) {
        return object.getAsJsonPrimitive(name).getAsString();
    }

    private static int count(JsonObject object, String name) {
        return (int) object.getAsJsonPrimitive(name).getAsDouble();
    }

    private boolean hasMark(String name) {
        return find(it -> text(it.getAsJsonObject("key_container_extension"), name)).equals(Optional.of("true"));
    }

    int status() {
        return status;
    }

    boolean isSuccess() {
        return status / 100 == 2;
    }

    boolean keepsAlive() {
        return !headers.getOrDefault("connection", "").contains("close");
    }

    int retryAfterSeconds() {
        return number(headers.get("retry-after")).orElse(0);
    }

    /** Whether it comes from a machine that is not the active one. */
    boolean isPassedOn() {
        return headers.containsKey("keybraid-passed-on");
    }

    /** Present if the machine's partner has just come back. */
    Optional<Integer> dialPartnerWithinMillis() {
        return number(headers.get("keybraid-dial-partner-within-ms"));
    }

    int pauseMillis() {
        return number(headers.get("keybraid-pause-ms")).orElse(0);
    }

    /** Whether this denial is of the call, by the site that serves its caller. */
    boolean isServedHere() {
        return detail("keybraid_served_here").equals(Optional.of("true"));
    }

    Refusal refusal() {
        return status == 503 ? detail("keybraid_reason").map(Refusal::named).orElse(Refusal.UNKNOWN) : null;
    }

    /** It is safe to log. */
    String message() {
        String message = find(it -> text(it, "message")).orElse("status " + status).replaceAll("\\p{Cc}", " ");
        return message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS));
    }

    List<Key> toKeys() {
        var marks = new Key.Marks(
                hasMark("keybraid_single_path"),
                hasMark("keybraid_possible_repeat"),
                hasMark("keybraid_shielded"),
                hasMark("keybraid_gateway"));
        Function<JsonObject, Key> toKey =
                it -> new Key(UUID.fromString(text(it, "key_ID")), Base64.getDecoder().decode(text(it, "key")), marks);
        return find(it -> it.getAsJsonArray("keys").asList().stream().map(JsonElement::getAsJsonObject).map(toKey).toList())
                .orElseThrow(() -> new Malformed("it has no list of keys"));
    }

    Status toStatus() {
        return find(it -> new Status(
                        text(it, "source_KME_ID"),
                        text(it, "target_KME_ID"),
                        text(it, "master_SAE_ID"),
                        text(it, "slave_SAE_ID"),
                        count(it, "key_size"),
                        count(it, "stored_key_count"),
                        count(it, "max_key_count"),
                        count(it, "max_key_per_request"),
                        count(it, "max_key_size"),
                        count(it, "min_key_size")))
                .orElseThrow(() -> new Malformed("it is no status"));
    }
}

package keybraid;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.net.URLEncoder;
import java.util.List;
import java.util.UUID;

/** A call of ETSI GS QKD 014. With no body it is a GET. */
record Request(String path, String body, UUID token, boolean collects) {
    static final Request NOTHING = new Request("/", "", UUID.randomUUID(), false);

    static Request status(String slave) {
        return new Request(path(slave, "status"), "", UUID.randomUUID(), false);
    }

    static Request newKeys(String slave, Want want) {
        String extension = want.shielded() ? ",\"extension_mandatory\":[{\"keybraid_shielded\":true}]" : "";
        String body = "{\"number\":" + want.count() + ",\"size\":" + want.bits() + extension + "}";
        return new Request(path(slave, "enc_keys"), body, UUID.randomUUID(), false);
    }

    static Request collect(String master, List<UUID> ids, UUID token) {
        String body = ids.stream().map(id -> "{\"key_ID\":\"" + id + "\"}").collect(joining(",", "{\"key_IDs\":[", "]}"));
        return new Request(path(master, "dec_keys"), body, token, true);
    }

    /** The condition is no header, because a server that did not know the header would serve every such call. */
    Request ifPartnerSilent() {
        return new Request("/if-partner-silent" + path, body, token, collects);
    }

    boolean isForNewKeys() {
        return path.endsWith("/enc_keys");
    }

    private static String path(String peer, String call) {
        return "/api/v1/keys/" + URLEncoder.encode(peer, UTF_8).replace("+", "%20") + "/" + call;
    }

    byte[] encode(URI url) {
        // Manuals give a server's URL with any amount of the API's own path.
        String prefix = (url.getRawPath() + "/").replaceFirst("/api/v1/.*|/+$", "");
        String head = (body.isEmpty() ? "GET " : "POST ") + prefix + path + " HTTP/1.1\r\nHost: " + url.getRawAuthority();
        String content = body.isEmpty() ? "" : "\r\nContent-Type: application/json\r\nContent-Length: " + body.length();
        return (head + "\r\nIdempotency-Key: " + token + content + "\r\n\r\n" + body).getBytes(UTF_8);
    }
}

package keybraid;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.util.List;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;

/**
 * One connection of HTTP/1.1. The JDK's clients will not do, since they choose when to reuse a connection and how to end
 * it, and the node learns from just that whether a key was read.
 */
final class Connection {
    private static final int DIAL_LIMIT_MS = 3000;
    /** As long as a node allows. */
    private static final int HANDSHAKE_LIMIT_MS = 10_000;
    /** Probes keep a firewall from forgetting an idle connection, and find a machine that has lost power. */
    private static final int PROBE_AFTER_S = 10;

    private final URI url;
    private final Socket tcp;
    private final SSLSocket socket;
    private final InputStream input;
    private volatile boolean isReusable = true;
    /** It has been idle, so the machine may have closed it unnoticed. */
    volatile boolean wasKept;
    /** When it was last put among its machine's idle connections. */
    volatile long idleSince;

    Connection(URI url, Tls tls) throws IOException {
        this.url = url;
        // A URI has no host if that has an underscore.
        URL parts = url.toURL();
        String host = parts.getHost().replaceAll("[\\[\\]]", "");
        tcp = dial(host, parts.getPort() < 0 ? 443 : parts.getPort());
        try {
            // However the program ends, the node sees a reset. After an orderly close it may keep the last reply's keys
            // for only a minute, although the program may have failed before it could use them.
            tcp.setSoLinger(true, 0);
            tcp.setTcpNoDelay(true);
            tcp.setKeepAlive(true);
            for (var timing : List.of(ExtendedSocketOptions.TCP_KEEPIDLE, ExtendedSocketOptions.TCP_KEEPINTERVAL)) {
                // Java 17 lacks them on Windows.
                if (tcp.supportedOptions().contains(timing)) {
                    tcp.setOption(timing, PROBE_AFTER_S);
                }
            }
            tcp.setSoTimeout(HANDSHAKE_LIMIT_MS);
            socket = tls.shakeHands(tcp, host);
            tcp.setSoTimeout(0);
            input = new BufferedInputStream(socket.getInputStream());
        } catch (IOException | RuntimeException failure) {
            tcp.close();
            throw failure;
        }
    }

    private static Socket dial(String host, int port) throws IOException {
        IOException last = null;
        for (InetAddress address : InetAddress.getAllByName(host)) {
            var socket = new Socket(Proxy.NO_PROXY);
            try {
                socket.connect(new InetSocketAddress(address, port), DIAL_LIMIT_MS);
                return socket;
            } catch (IOException failure) {
                socket.close();
                last = failure;
            }
        }
        throw last;
    }

    Reply send(Request request) throws IOException {
        isReusable = false;
        socket.getOutputStream().write(request.encode(url));
        Reply reply = Reply.read(input);
        isReusable = reply.keepsAlive();
        return reply;
    }

    boolean isReusable() {
        return isReusable && !tcp.isClosed();
    }

    /** It never blocks, and it ends a call that another thread has in progress. */
    void reset() {
        try {
            tcp.close();
        } catch (IOException ignored) {
            // It is closed all the same.
        }
    }
}

package keybraid;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import javax.net.ssl.SSLSocket;

/**
 * One connection of HTTP/1.1. The JDK's clients will not do, since they choose when to reuse a connection and how to end
 * it, and the node learns from just that whether a key was read.
 */
final class Connection {
    private static final int DIAL_LIMIT_MS = 3000;
    /** As long as a node allows. */
    private static final int HANDSHAKE_LIMIT_MS = 10_000;

    private final URI url;
    private final Socket tcp;
    private final SSLSocket socket;
    private final InputStream input;
    private volatile boolean isReusable = true;
    /** It has been idle, so the machine may have closed it unnoticed. */
    volatile boolean wasKept;

    Connection(URI url, Tls tls) throws IOException {
        this.url = url;
        String host = url.getHost().replaceAll("[\\[\\]]", "");
        tcp = dial(host, url.getPort() < 0 ? 443 : url.getPort());
        try {
            // However the program ends, the node sees a reset. After an orderly close it may keep the last reply's keys
            // for only a minute, although the program may have failed before it could use them.
            tcp.setSoLinger(true, 0);
            tcp.setTcpNoDelay(true);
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

package keybraid;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedKeyManager;

/** Mutual TLS with a node. */
final class Tls {
    /** In a subject as RFC 2253 writes it. A certificate with no mark, as from an outside CA, may be a node's. */
    private static final Pattern OTHER_ROLE = Pattern.compile("(^|[,+])OU=keybraid-(device|operator|auditor)($|[,+])");
    /** The JDK tells of an alert only in words. */
    private static final Pattern FINAL_ALERT = Pattern.compile(
            "Received fatal alert: (.*certificate.*|unknown_ca|access_denied|decrypt_error|protocol_version|handshake_failure)");

    private final SSLContext context = SSLContext.getInstance("TLS");
    private final Trust trust;

    Tls(Identity identity, Trust trust) throws GeneralSecurityException {
        this.trust = trust;
        context.init(new KeyManager[] {new OnlyIdentity(identity)}, trust.managers, null);
    }

    SSLSocket shakeHands(Socket tcp, String host) throws IOException {
        var socket = (SSLSocket) context.getSocketFactory().createSocket(tcp, host, tcp.getPort(), false);
        var parameters = socket.getSSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        var shown = Arrays.stream(socket.getSession().getPeerCertificates()).map(X509Certificate.class::cast).toList();
        String subject = shown.get(0).getSubjectX500Principal().getName();
        try {
            if (OTHER_ROLE.matcher(subject).find()) {
                throw new CertificateException("it is not a node's");
            }
            Hosts.check(shown.get(0), host);
            trust.chains.check(shown, host);
        } catch (CertificateException cause) {
            throw new SSLPeerUnverifiedException("the certificate of " + subject + " is refused: " + cause.getMessage());
        }
        return socket;
    }

    /** Whether either end has turned the other's certificate or settings down, as it would again. */
    static boolean isFinal(Throwable failure) {
        return failure instanceof SSLPeerUnverifiedException
                || failure.getCause() instanceof CertificateException
                || failure instanceof SSLException && FINAL_ALERT.matcher(String.valueOf(failure.getMessage())).find();
    }

    /** Shows the identity whichever CAs the node names, so that the node can say what is wrong with it. */
    private static final class OnlyIdentity extends X509ExtendedKeyManager {
        private final Identity identity;

        OnlyIdentity(Identity identity) {
            this.identity = identity;
        }

        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
            return "own";
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return new String[] {"own"};
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return identity.chain.clone();
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return identity.key;
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
            return null;
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return null;
        }
    }
}

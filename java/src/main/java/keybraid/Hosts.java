package keybraid;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Whether a certificate is for a host. The JDK's own check falls back to the common name, and refuses an underscore. */
final class Hosts {
    static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    private Hosts() {}

    static Collection<List<?>> alternativeNames(X509Certificate certificate) throws CertificateException {
        return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    }

    static boolean isAddress(String host) {
        return host.matches("[0-9.]+|.*:.*");
    }

    static void check(X509Certificate certificate, String host) throws CertificateException, UnknownHostException {
        boolean isAddress = isAddress(host);
        String wanted = isAddress ? InetAddress.getByName(host).getHostAddress() : host.replaceFirst("\\.$", "");
        // It stands for one whole label, and needs two after it.
        String wildcard = isAddress ? wanted : wanted.replaceFirst("^[^.]+(?=\\.[^.]+\\.)", "*");
        for (List<?> name : alternativeNames(certificate)) {
            if (name.get(0).equals(isAddress ? IP_ADDRESS : DNS_NAME)
                    && name.get(1) instanceof String text
                    && (text.equalsIgnoreCase(wanted) || text.equalsIgnoreCase(wildcard))) {
                return;
            }
        }
        throw new CertificateException("none of its alternative names is " + host);
    }
}

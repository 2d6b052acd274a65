package keybraid;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CRL;
import java.security.cert.CertificateException;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the JDK leaves unchecked along a certification path. It takes only a name and a key from the trusted CA, never sees
 * the CAs above that, and knows nothing of the file's marks and CRLs.
 *
 * @param trusted the CAs that may certify a node
 * @param known those, and every other certificate of the file
 * @param barred the keys of the CAs that are trusted only for other roles
 * @param latest for each key, the certificate whose terms bind it
 */
record Chains(
        List<X509Certificate> trusted,
        List<X509Certificate> known,
        Set<PublicKey> barred,
        Map<PublicKey, X509Certificate> latest,
        List<CRL> crls) {
    private static final String SERVER_AUTHENTICATION = "1.3.6.1.5.5.7.3.1";
    private static final int KEY_CERT_SIGN = 5;
    private static final int DIRECTORY_NAME = 4;

    /** One sound path from the first that is {@code shown} is enough. */
    void check(List<X509Certificate> shown, String host) throws CertificateException {
        var refusal = new CertificateException("it is not from a trusted CA");
        for (List<X509Certificate> path : paths(shown.subList(0, 1), shown, false).toList()) {
            try {
                checkPath(path, host);
                return;
            } catch (CertificateException cause) {
                refusal = cause;
            }
        }
        throw refusal;
    }

    /** Each runs up to a trusted CA through what is shown, and on from there as far as the file goes. */
    private Stream<List<X509Certificate>> paths(List<X509Certificate> below, List<X509Certificate> shown, boolean isAnchored) {
        if (isAnchored) {
            var longer = extended(below, known).flatMap(path -> paths(path, shown, true)).toList();
            return longer.isEmpty() ? Stream.of(below) : longer.stream();
        }
        if (barred.contains(below.get(below.size() - 1).getPublicKey())) {
            return Stream.empty();
        }
        return Stream.concat(
                extended(below, trusted).flatMap(path -> paths(path, shown, true)),
                extended(below, shown).flatMap(path -> paths(path, shown, false)));
    }

    private static Stream<List<X509Certificate>> extended(List<X509Certificate> path, List<X509Certificate> cas) {
        return cas.stream()
                .filter(ca -> path.stream().noneMatch(link -> link.getPublicKey().equals(ca.getPublicKey())))
                .filter(ca -> hasSigned(ca, path.get(path.size() - 1)))
                .map(ca -> Stream.concat(path.stream(), Stream.of(ca)).toList());
    }

    private static boolean hasSigned(X509Certificate ca, X509Certificate issued) {
        if (!ca.getSubjectX500Principal().equals(issued.getIssuerX500Principal())) {
            return false;
        }
        try {
            issued.verify(ca.getPublicKey());
            return true;
        } catch (GeneralSecurityException mismatch) {
            return false;
        }
    }

    private void checkPath(List<X509Certificate> path, String host) throws CertificateException {
        require(path.get(0).getBasicConstraints() < 0, path.get(0), "is a CA's");
        require(isForServers(path.get(0)), path.get(0), "is not for servers");
        for (int depth = 0; depth < path.size(); depth++) {
            X509Certificate link = path.get(depth);
            link.checkValidity();
            require(!link.hasUnsupportedCriticalExtension(), link, "has an unknown critical extension");
            require(crls.stream().noneMatch(crl -> crl.isRevoked(link)), link, "is revoked");
            if (depth > 0) {
                checkTerms(link, path.subList(0, depth), host);
                checkTerms(latest.getOrDefault(link.getPublicKey(), link), path.subList(0, depth), host);
            }
        }
    }

    /** {@code below} begins with the node's certificate. */
    private static void checkTerms(X509Certificate ca, List<X509Certificate> below, String host) throws CertificateException {
        boolean[] uses = ca.getKeyUsage();
        // An old root says that it is a CA by its key usage, or has nowhere to say so.
        boolean isOldRoot = ca.getExtensionValue("2.5.29.19") == null && isSelfIssued(ca) && (uses != null || ca.getVersion() == 1);
        long between = below.stream().skip(1).filter(link -> !isSelfIssued(link)).count();
        require(isOldRoot || ca.getBasicConstraints() >= between, ca, "is no CA, or allows fewer beneath it");
        require(uses == null || uses[KEY_CERT_SIGN], ca, "may not sign certificates");
        require(isForServers(ca), ca, "may not certify servers");
        if (ca.getExtensionValue(Constraints.OID) != null) {
            require(namesOf(below.get(0), host).match(ca), ca, "has name constraints that do not allow the node");
            require(!coversAny(below.get(0), Constraints.excludedHosts(ca)), ca, "excludes a host that the node's wildcard covers");
        }
    }

    /** The JDK also takes {@code anyExtendedKeyUsage}. */
    private static boolean isForServers(X509Certificate certificate) throws CertificateException {
        List<String> purposes = certificate.getExtendedKeyUsage();
        return purposes == null || purposes.contains(SERVER_AUTHENTICATION);
    }

    private static boolean coversAny(X509Certificate node, List<String> hosts) throws CertificateException {
        var wildcards = hosts.stream().map(host -> host.replaceFirst("^[^.]+(?=\\.)", "*")).toList();
        return Hosts.alternativeNames(node).stream()
                .filter(name -> name.get(0).equals(Hosts.DNS_NAME))
                .anyMatch(name -> wildcards.stream().anyMatch(((String) name.get(1))::equalsIgnoreCase));
    }

    /** It matches the CAs whose constraints allow all of the node's names. They include the host, which a wildcard may cover. */
    private static X509CertSelector namesOf(X509Certificate node, String host) throws CertificateException {
        var names = new ArrayList<List<?>>(Hosts.alternativeNames(node));
        names.add(List.of(DIRECTORY_NAME, node.getSubjectX500Principal().getEncoded()));
        if (!Hosts.isAddress(host)) {
            names.add(List.of(Hosts.DNS_NAME, host.replaceFirst("\\.$", "")));
        }
        names.replaceAll(name -> name.get(0).equals(Hosts.DNS_NAME) ? List.of(name.get(0), ia5String((String) name.get(1))) : name);
        var selector = new X509CertSelector();
        try {
            selector.setPathToNames(names.stream().<List<?>>map(name -> name.subList(0, 2)).toList());
        } catch (IOException cause) {
            throw new CertificateException("its names cannot be held to its CA's constraints", cause);
        }
        return selector;
    }

    /** The selector takes a wildcard or an underscore only in an encoded name. */
    private static byte[] ia5String(String name) {
        byte[] text = name.getBytes(StandardCharsets.US_ASCII);
        var encoded = ByteBuffer.allocate(text.length + (text.length < 128 ? 2 : 3)).put((byte) 0x16);
        return (text.length < 128 ? encoded : encoded.put((byte) 0x81)).put((byte) text.length).put(text).array();
    }

    private static boolean isSelfIssued(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    }

    private static void require(boolean holds, X509Certificate certificate, String fault) throws CertificateException {
        if (!holds) {
            throw new CertificateException(certificate.getSubjectX500Principal() + " " + fault);
        }
    }
}

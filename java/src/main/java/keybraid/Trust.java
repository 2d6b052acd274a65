package keybraid;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.CRL;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** The CAs that may certify a node. The JDK's own are never among them. */
public final class Trust {
    /** The lines with which an operator's {@code ca.pem} limits the certificate that follows. */
    private static final String CHAIN_ONLY = "# Keybraid does not trust the next certificate.";

    private static final Pattern ONLY_FOR = Pattern.compile("# Keybraid trusts the next certificate only for these roles:(.*)");

    /** Without it, the order of a key's certificates says nothing, so the newest binds. */
    private static final String IN_ORDER = "# Of several certificates for one key, Keybraid obeys the last.";

    final TrustManager[] managers;
    final Chains chains;

    private Trust(Chains chains) throws GeneralSecurityException {
        if (chains.trusted().isEmpty()) {
            throw new GeneralSecurityException("no certificate is trusted for nodes");
        }
        var anchors = chains.trusted().stream().map(ca -> new TrustAnchor(ca, null)).collect(toSet());
        var parameters = new PKIXBuilderParameters(anchors, null);
        parameters.setRevocationEnabled(false);
        var factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(new CertPathTrustManagerParameters(parameters));
        managers = factory.getTrustManagers();
        this.chains = chains;
    }

    /** Every certificate of the store. */
    public static Trust fromKeyStore(KeyStore store) throws GeneralSecurityException {
        var all = new ArrayList<X509Certificate>();
        for (String alias : Collections.list(store.aliases())) {
            if (store.getCertificate(alias) instanceof X509Certificate certificate) {
                all.add(certificate);
            }
        }
        return new Trust(new Chains(all, all, Set.of(), latest(all, false), List.of()));
    }

    /** The file's certificates, except those that it marks as not for nodes, and its CRLs. */
    public static Trust fromPem(Path file) throws IOException, GeneralSecurityException {
        var trusted = new ArrayList<X509Certificate>();
        var known = new ArrayList<X509Certificate>();
        var barred = new HashSet<PublicKey>();
        var crls = new ArrayList<CRL>();
        List<Pem> blocks = Pem.read(file);
        for (Pem block : blocks) {
            if (block.isCertificate()) {
                X509Certificate ca = block.toCertificate();
                known.add(ca);
                var roles = ONLY_FOR.matcher(block.preface());
                if (roles.find() && !List.of(roles.group(1).split("[ ,]")).contains("node")) {
                    barred.add(ca.getPublicKey());
                } else if (!block.preface().contains(CHAIN_ONLY)) {
                    trusted.add(ca);
                }
            } else if (block.label().equals("X509 CRL")) {
                crls.add(block.toCrl());
            }
        }
        trusted.removeIf(ca -> barred.contains(ca.getPublicKey()));
        boolean isInOrder = blocks.stream().anyMatch(block -> block.preface().contains(IN_ORDER));
        return new Trust(new Chains(trusted, known, barred, latest(known, isInOrder), crls));
    }

    private static Map<PublicKey, X509Certificate> latest(List<X509Certificate> cas, boolean isInOrder) {
        BinaryOperator<X509Certificate> binding =
                (first, next) -> isInOrder || !next.getNotBefore().before(first.getNotBefore()) ? next : first;
        return cas.stream().collect(toMap(X509Certificate::getPublicKey, ca -> ca, binding));
    }
}

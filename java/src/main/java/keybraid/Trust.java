package keybraid;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** The CAs that may certify a node. The JDK's own are never among them. */
public final class Trust {
    /** The lines with which an operator's {@code ca.pem} limits the certificate that follows. */
    private static final String CHAIN_ONLY = "# Keybraid does not trust the next certificate.";

    private static final Pattern ONLY_FOR = Pattern.compile("# Keybraid trusts the next certificate only for these roles:(.*)");

    final TrustManager[] managers;
    final List<CRL> crls;

    private Trust(KeyStore store, List<CRL> crls) throws GeneralSecurityException {
        if (store.size() == 0) {
            throw new GeneralSecurityException("no certificate is trusted for nodes");
        }
        var factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        managers = factory.getTrustManagers();
        this.crls = crls;
    }

    /** Every certificate of the store. */
    public static Trust fromKeyStore(KeyStore store) throws GeneralSecurityException {
        return new Trust(store, List.of());
    }

    /** The file's certificates, except those that it marks as not for nodes, and its CRLs. */
    public static Trust fromPem(Path file) throws IOException, GeneralSecurityException {
        var store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        var crls = new ArrayList<CRL>();
        for (Pem block : Pem.read(file)) {
            var roles = ONLY_FOR.matcher(block.preface());
            boolean isForNodes = !roles.find() || List.of(roles.group(1).split("[ ,]")).contains("node");
            if (block.isCertificate() && isForNodes && !block.preface().contains(CHAIN_ONLY)) {
                store.setCertificateEntry(Integer.toString(store.size()), block.toCertificate());
            } else if (block.label().equals("X509 CRL")) {
                crls.add(block.toCrl());
            }
        }
        return new Trust(store, crls);
    }
}

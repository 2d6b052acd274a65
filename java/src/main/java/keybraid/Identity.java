package keybraid;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** An application's certificate, any CAs above it, and its private key. */
public final class Identity {
    final PrivateKey key;
    final X509Certificate[] chain;

    private Identity(PrivateKey key, X509Certificate[] chain) {
        this.key = key;
        this.chain = chain;
    }

    /** One file may hold both. The key is PKCS#8, SEC 1 or PKCS#1, with no password. */
    public static Identity fromPem(Path cert, Path key) throws IOException, GeneralSecurityException {
        var keys = Pem.read(key).stream().filter(it -> it.label().endsWith("PRIVATE KEY"));
        Pem secret = keys.findFirst().orElseThrow(() -> new GeneralSecurityException(key + ": it has no private key"));
        var chain = new ArrayList<X509Certificate>();
        for (Pem block : Pem.read(cert)) {
            if (block.isCertificate()) {
                chain.add(block.toCertificate());
            }
        }
        for (int at = 0; at < chain.size(); at++) {
            PrivateKey own = privateKeyFor(chain.get(at).getPublicKey(), secret);
            if (own != null) {
                chain.add(0, chain.remove(at));
                return new Identity(own, chain.toArray(X509Certificate[]::new));
            }
        }
        throw new GeneralSecurityException(cert + ": it has no certificate for the private key in " + key);
    }

    /** The file's only private key. */
    public static Identity fromPkcs12(Path file, char[] password) throws IOException, GeneralSecurityException {
        var store = KeyStore.getInstance("PKCS12");
        try (var input = Files.newInputStream(file)) {
            store.load(input, password);
        }
        List<String> aliases = new ArrayList<>();
        for (String alias : Collections.list(store.aliases())) {
            if (store.entryInstanceOf(alias, KeyStore.PrivateKeyEntry.class)) {
                aliases.add(alias);
            }
        }
        if (aliases.size() != 1) {
            throw new GeneralSecurityException(file + ": it needs one private key, and has " + aliases);
        }
        return fromKeyStore(store, aliases.get(0), password);
    }

    /** From a store of any kind. The key of a PKCS#11 one stays in its device. */
    public static Identity fromKeyStore(KeyStore store, String alias, char[] password) throws GeneralSecurityException {
        var chain = store.getCertificateChain(alias);
        if (chain == null || !(store.getKey(alias, password) instanceof PrivateKey key)) {
            throw new GeneralSecurityException("the store has no private key with a certificate under \"" + alias + '"');
        }
        return new Identity(key, Arrays.copyOf(chain, chain.length, X509Certificate[].class));
    }

    /** Null if the block is not that key's other half. */
    private static PrivateKey privateKeyFor(PublicKey known, Pem block) {
        try {
            byte[] pkcs8 = block.label().equals("PRIVATE KEY") ? block.der() : toPkcs8(known, block.der());
            PrivateKey key = KeyFactory.getInstance(known.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
            var signature = Signature.getInstance(switch (known.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "RSA" -> "SHA256withRSA";
                default -> known.getAlgorithm();
            });
            signature.initSign(key);
            signature.update(known.getEncoded());
            byte[] signed = signature.sign();
            signature.initVerify(known);
            signature.update(known.getEncoded());
            return signature.verify(signed) ? key : null;
        } catch (GeneralSecurityException | RuntimeException mismatch) {
            // The JDK's decoders throw unchecked exceptions at some damaged keys.
            return null;
        }
    }

    /** The JDK reads only PKCS#8, which is the older forms after the algorithm that the public key also begins with. */
    private static byte[] toPkcs8(PublicKey known, byte[] bare) {
        byte[] info = known.getEncoded();
        int start = 2 + (info[1] < 0 ? info[1] & 0x7f : 0);
        int algorithmBytes = 2 + info[start + 1];
        return der(0x30, ByteBuffer.allocate(3 + algorithmBytes + der(0x04, bare).length)
                .put(new byte[] {0x02, 1, 0})
                .put(info, start, algorithmBytes)
                .put(der(0x04, bare))
                .array());
    }

    private static byte[] der(int tag, byte[] content) {
        int length = content.length;
        byte[] head = length < 0x80
                ? new byte[] {(byte) length}
                : length < 0x100 ? new byte[] {(byte) 0x81, (byte) length} : new byte[] {(byte) 0x82, (byte) (length >> 8), (byte) length};
        return ByteBuffer.allocate(1 + head.length + length).put((byte) tag).put(head).put(content).array();
    }
}

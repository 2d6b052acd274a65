package keybraid;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;

/** Reads a CA's name constraints, which the JDK applies but does not show. */
final class Constraints {
    static final String OID = "2.5.29.30";
    private static final byte OCTET_STRING = 0x04;
    private static final byte SEQUENCE = 0x30;
    private static final byte EXCLUDED_SUBTREES = (byte) 0xa1;
    private static final byte DNS_NAME = (byte) 0x82;

    private Constraints() {}

    static List<String> excludedHosts(X509Certificate ca) throws CertificateException {
        List<ByteBuffer> values = List.of(ByteBuffer.wrap(ca.getExtensionValue(OID)));
        try {
            for (byte tag : new byte[] {OCTET_STRING, SEQUENCE, EXCLUDED_SUBTREES, SEQUENCE, DNS_NAME}) {
                values = values.stream().flatMap(value -> members(value, tag).stream()).toList();
            }
        } catch (RuntimeException cause) {
            throw new CertificateException("its CA's name constraints cannot be read", cause);
        }
        return values.stream().map(name -> StandardCharsets.US_ASCII.decode(name).toString()).toList();
    }

    /** The contents of each DER value with that tag. */
    private static List<ByteBuffer> members(ByteBuffer der, byte tag) {
        var found = new ArrayList<ByteBuffer>();
        while (der.hasRemaining()) {
            boolean isWanted = der.get() == tag;
            int first = der.get() & 0xff;
            int length = first < 0x80 ? first : 0;
            for (int left = first - 0x80; left > 0; left--) {
                length = length << 8 | der.get() & 0xff;
            }
            ByteBuffer contents = der.slice(der.position(), length);
            der.position(der.position() + length);
            if (isWanted) {
                found.add(contents);
            }
        }
        return found;
    }
}

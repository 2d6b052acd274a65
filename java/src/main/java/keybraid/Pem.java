package keybraid;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** One block of a PEM file, with the text that stands before it. */
record Pem(String preface, String label, byte[] der) {
    private static final Pattern BEGIN = Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----");

    static List<Pem> read(Path file) throws IOException, GeneralSecurityException {
        // What tools write between the blocks is in any encoding.
        return parse(Files.readString(file, ISO_8859_1), file.toString());
    }

    static List<Pem> parse(String text, String name) throws GeneralSecurityException {
        var blocks = new ArrayList<Pem>();
        var begin = BEGIN.matcher(text);
        for (int end = 0; begin.find(end); ) {
            String preface = text.substring(end, begin.start());
            end = text.indexOf("-----END " + begin.group(1) + "-----", begin.end());
            String inside = end < 0 ? "?" : text.substring(begin.end(), end);
            if (begin.group(1).startsWith("ENCRYPTED") || inside.contains("Proc-Type")) {
                throw new GeneralSecurityException(name + ": the private key is encrypted. Use a PKCS#12 file");
            }
            try {
                blocks.add(new Pem(preface, begin.group(1), Base64.getDecoder().decode(inside.replaceAll("\\s", ""))));
            } catch (IllegalArgumentException damage) {
                throw new GeneralSecurityException(name + ": a PEM block is cut short or damaged");
            }
        }
        if (blocks.isEmpty()) {
            throw new GeneralSecurityException(name + ": it is not PEM");
        }
        return blocks;
    }

    boolean isCertificate() {
        return label.equals("CERTIFICATE");
    }

    X509Certificate toCertificate() throws GeneralSecurityException {
        return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
    }

    CRL toCrl() throws GeneralSecurityException {
        return CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(der));
    }
}

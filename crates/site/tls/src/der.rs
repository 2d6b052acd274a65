//! The work on a certificate's bytes that no library here does for us.

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::signature::{
    ECDSA_P256_SHA256_ASN1, ECDSA_P384_SHA384_ASN1, ECDSA_P521_SHA512_ASN1, ParsedPublicKey,
    VerificationAlgorithm,
};
use rustls::pki_types::alg_id;
use x509_parser::num_bigint::BigUint;
use x509_parser::prelude::X509Certificate;

use crate::config::CERTIFICATE_SIGNATURES;

/// The orders of P-256, P-384 and P-521, from FIPS 186-4, appendix D.1.2.
const ORDERS: [&str; 3] = [
    "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551",
    "ffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973",
    "01fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffa\
     51868783bf2f966b7fcc0148f709a5d03bb5c9b8899c47aebb6fb71e91386409",
];

/// The certificate with its ECDSA signature (r, s) changed to (r, n - s), which is just as valid.
/// `None` for any other kind of signature.
pub(crate) fn ecdsa_twin(certificate: &[u8]) -> Option<Vec<u8>> {
    let [body, algorithm, signature] = &parts(certificate)?[..] else { return None };
    let (signature, _) = yasna::parse_der(signature, |reader| reader.read_bitvec_bytes()).ok()?;
    let number = |der: &Vec<u8>| yasna::parse_der(der, |reader| reader.read_bigint_bytes()).ok();
    let [r, s] = parts(&signature)?.iter().map(number).collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let [r, s] = [r, s].map(|(bytes, _)| BigUint::from_bytes_be(&bytes));
    // The certificate does not name its issuer's curve, but r is as large as the curve's order.
    let mut orders = ORDERS.iter().filter_map(|hex| BigUint::parse_bytes(hex.as_bytes(), 16));
    let order = orders.find(|order| r < *order).filter(|order| s < *order)?;
    Some(signed(body, algorithm, &integers([&r.to_bytes_be(), &(order - s).to_bytes_be()])))
}

/// An elliptic curve's public key in each form that its point can take: compressed, whole and hybrid (X9.62, section
/// 4.3.6). `None` for any other kind of key.
pub(crate) fn point_forms(info: &[u8]) -> Option<[Vec<u8>; 3]> {
    let split = |info: &[u8]| {
        let [algorithm, point] = parts(info)?.try_into().ok()?;
        Some((algorithm, yasna::parse_der(&point, |reader| reader.read_bitvec_bytes()).ok()?.0))
    };
    let (algorithm, mut point) = split(info)?;
    let curves: [(_, _, &'static dyn VerificationAlgorithm); 3] = [
        (alg_id::ECDSA_P256, 32, &ECDSA_P256_SHA256_ASN1),
        (alg_id::ECDSA_P384, 48, &ECDSA_P384_SHA384_ASN1),
        (alg_id::ECDSA_P521, 66, &ECDSA_P521_SHA512_ASN1),
    ];
    let named = parts(&algorithm)?.concat();
    let (_, bytes, curve) = curves.into_iter().find(|(id, ..)| **id == named)?;
    if point.len() == 1 + bytes {
        point = split(ParsedPublicKey::new(curve, &point).ok()?.as_der().ok()?.as_ref())?.1;
    }
    let both = point.get(1..).filter(|both| both.len() == 2 * bytes)?;
    let odd = both[both.len() - 1] & 1;
    Some(
        [(2 + odd, &both[..bytes]), (4, both), (6 + odd, both)]
            .map(|(form, coordinates)| key_info(&named, &[&[form], coordinates].concat())),
    )
}

/// The certificate with another issuer's name, signed afresh.
pub(crate) fn with_issuer<E>(
    certificate: &[u8],
    issuer: &[u8],
    sign: impl FnOnce(&[u8]) -> Result<Vec<u8>, E>,
) -> Result<Vec<u8>, E> {
    /// After the version, the serial number and the algorithm.
    const ISSUER: usize = 3;
    let outer = parts(certificate).expect("we made it");
    let mut fields = parts(&outer[0]).expect("we made it");
    fields[ISSUER] = issuer.to_vec();
    let body = sequence(&fields);
    Ok(signed(&body, &outer[1], &sign(&body)?))
}

/// The draft of a signing request or a root, signed.
pub(crate) fn with_signature<E>(
    draft: &[u8],
    sign: impl FnOnce(&[u8]) -> Result<Vec<u8>, E>,
) -> Result<Vec<u8>, E> {
    let outer = parts(draft).expect("we made it");
    Ok(signed(&outer[0], &outer[1], &sign(&outer[0])?))
}

/// An ECDSA signature, or an RSA public key, from its two big-endian numbers.
pub(crate) fn integers(both: [&[u8]; 2]) -> Vec<u8> {
    sequence(&both.map(|bytes| yasna::construct_der(|writer| writer.write_bigint_bytes(bytes, true))))
}

/// `algorithm` is the contents of its sequence.
pub(crate) fn key_info(algorithm: &[u8], key: &[u8]) -> Vec<u8> {
    let bits = yasna::construct_der(|writer| writer.write_bitvec_bytes(key, 8 * key.len()));
    sequence(&[sequence(&[algorithm]), bits])
}

/// Of a certificate or a CRL. `None` if it is signed in a way that we cannot check, as with SHA-1.
pub(crate) fn is_signed_by(signed: &[u8], signer: &X509Certificate) -> Option<bool> {
    let [body, algorithm, signature] = &parts(signed)?[..] else { return None };
    let (signature, _) = yasna::parse_der(signature, |reader| reader.read_bitvec_bytes()).ok()?;
    let (algorithm, key) = (parts(algorithm)?.concat(), &signer.public_key().subject_public_key.data);
    let ways = CERTIFICATE_SIGNATURES.iter().filter(|way| *way.signature_alg_id() == algorithm);
    ways.map(|way| way.verify_signature(key, body, &signature).is_ok()).reduce(|a, b| a || b)
}

fn signed(body: &[u8], algorithm: &[u8], signature: &[u8]) -> Vec<u8> {
    let bits = yasna::construct_der(|writer| writer.write_bitvec_bytes(signature, 8 * signature.len()));
    sequence(&[body, algorithm, &bits])
}

fn parts(sequence: &[u8]) -> Option<Vec<Vec<u8>>> {
    yasna::parse_der(sequence, |reader| reader.collect_sequence_of(|part| part.read_der())).ok()
}

fn sequence(parts: &[impl AsRef<[u8]>]) -> Vec<u8> {
    yasna::construct_der(|writer| {
        writer.write_sequence(|writer| parts.iter().for_each(|part| writer.next().write_der(part.as_ref())));
    })
}

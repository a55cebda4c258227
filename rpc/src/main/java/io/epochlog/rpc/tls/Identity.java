package io.epochlog.rpc.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/**
 * The subject of a certificate: {@code O} is the cluster id, {@code OU} the role, {@code CN} the
 * name.
 */
public record Identity(String clusterId, Role role, String name) {
  /** Reads the subject of {@code certificate}. */
  public static Identity readCertificate(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    Map<String, String> attributes = new HashMap<>();
    try {
      for (Rdn attribute : new LdapName(subject).getRdns()) {
        attributes.put(attribute.getType(), attribute.getValue().toString());
      }
    } catch (InvalidNameException e) {
      throw new CertificateException("invalid certificate subject '" + subject + "'", e);
    }
    String clusterId = attributes.get("O");
    String name = attributes.get("CN");
    for (Role role : Role.values()) {
      if (clusterId != null && name != null && role.getName().equals(attributes.get("OU"))) {
        return new Identity(clusterId, role, name);
      }
    }
    throw new CertificateException(
        "expected a certificate subject with CN=name, OU=role and O=cluster id, got " + subject);
  }

  X500Principal toPrincipal() {
    return new X500Principal(
        "CN=%s,OU=%s,O=%s"
            .formatted(Rdn.escapeValue(name), role.getName(), Rdn.escapeValue(clusterId)));
  }

  @Override
  public String toString() {
    return name + " (role " + role.getName() + ")";
  }
}

package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
)

// derVersionField occurs in every X.509 v3 certificate in DER.
const derVersionField = "\xa0\x03\x02\x01\x02"

// encodingRemover turns the ASCII text of a PEM file in UTF-8 or UTF-16, or in a concatenation of both, into plain ASCII.
var encodingRemover = strings.NewReplacer("\uFEFF", "", "\xff\xfe", "", "\xfe\xff", "", "\x00", "")

// readPEMFile removes byte order marks, behind which encoding/pem would skip a block.
func readPEMFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return []byte(encodingRemover.Replace(string(content))), err
}

func loadKeyPair(directory, name string) (tls.Certificate, error) {
	certificate, certificateErr := readPEMFile(getCertificatePath(directory, name))
	key, keyErr := readPEMFile(getKeyPath(directory, name))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// parseAuthorities refuses a bundle with a damaged certificate, which CertPool.AppendCertsFromPEM would skip.
func parseAuthorities(bundle []byte) (*x509.CertPool, error) {
	pool, parsedCount := x509.NewCertPool(), 0
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			pool.AddCert(certificate)
			parsedCount++
		}
	}
	if parsedCount == 0 {
		return nil, fmt.Errorf("%s.crt holds no PEM certificate", authorityName)
	}
	// Each certificate has two marker lines, of which damage may have taken one.
	if count := (bytes.Count(bundle, []byte(" CERTIFICATE-")) + 1) / 2; parsedCount < count {
		return nil, fmt.Errorf("%s.crt has %d certificates, of which %d are damaged or not of the PEM type CERTIFICATE", authorityName, count, count-parsedCount)
	}
	if bytes.Contains(bundle, []byte(derVersionField)) {
		return nil, fmt.Errorf("%s.crt has binary data; convert a DER certificate to PEM", authorityName)
	}
	return pool, nil
}

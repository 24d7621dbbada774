package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readPEMFile returns UTF-8 without byte order marks, behind which encoding/pem would skip a block.
func readPEMFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	// Concatenated files keep their marks.
	return bytes.ReplaceAll(content, []byte("\uFEFF"), nil), err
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
	if count := max(bytes.Count(bundle, []byte("BEGIN CERTIFICATE-")), bytes.Count(bundle, []byte("END CERTIFICATE-"))); parsedCount < count {
		return nil, fmt.Errorf("%s.crt has %d certificates, of which %d are damaged", authorityName, count, count-parsedCount)
	}
	return pool, nil
}

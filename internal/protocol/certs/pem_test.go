package certs_test

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// createRotatingDirectory returns a directory whose node certificate is signed by the second of two CAs.
func createRotatingDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, certs.Create(directory, nil, 0))
	require.NoError(t, certs.AddAuthority(directory))
	return directory
}

func rewriteFile(t *testing.T, path string, convert func(string) string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(convert(string(content))), 0o600))
}

func TestFilesWithByteOrderMarksReadLikeCleanOnes(t *testing.T) {
	encodeUTF16 := func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for name, convert := range map[string]func(string) string{
		"UTF-8":           func(text string) string { return "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n") },
		"Latin-1 comment": func(text string) string { return "# M\xfcller\n" + text },
		"concatenated":    func(text string) string { return strings.ReplaceAll(text, "-----BEGIN", "\uFEFF-----BEGIN") },
		"UTF-16":          encodeUTF16,
		"UTF-16 and then UTF-8": func(text string) string {
			index := strings.LastIndex(text, "-----BEGIN")
			return encodeUTF16(text[:index]) + text[index:]
		},
		"UTF-8 and then UTF-16": func(text string) string {
			index := strings.LastIndex(text, "-----BEGIN")
			return text[:index] + encodeUTF16(text[index:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, clientDirectory := createRotatingDirectory(t), t.TempDir()
			for _, fileName := range []string{"ca.crt", "ca.key", "node.crt", "node.key"} {
				rewriteFile(t, filepath.Join(directory, fileName), convert)
			}
			require.NoError(t, certs.Issue(directory, clientDirectory, certs.Request{Role: wire.RoleRead}))
			node, client := loadStores(t, directory, clientDirectory)
			role, err := connect(t, node.ServerTLS(), client.ClientTLS())
			require.NoError(t, err)
			require.Equal(t, wire.RoleRead, role)
		})
	}
}

func TestBundleWithADamagedCertificateIsRefused(t *testing.T) {
	for original, replacement := range map[string]string{"\nMII": "\nAII", "-----\nM": "-----\n?", "-----BEGIN": "BEGIN", "BEGIN CERT": "BEGIN TRUSTED CERT"} {
		directory := createRotatingDirectory(t)
		rewriteFile(t, filepath.Join(directory, "ca.crt"), func(text string) string { return strings.Replace(text, original, replacement, 1) })
		_, err := certs.LoadNode(directory, nil)
		require.ErrorContains(t, err, "ca.crt has 2 certificates, of which 1 are damaged", replacement)
	}
}

func TestBundleWithADERCertificateIsRefused(t *testing.T) {
	directory := createRotatingDirectory(t)
	rewriteFile(t, filepath.Join(directory, "ca.crt"), func(text string) string {
		first, rest := pem.Decode([]byte(text))
		return string(rest) + string(first.Bytes)
	})
	_, err := certs.LoadNode(directory, nil)
	require.ErrorContains(t, err, "binary data")
}

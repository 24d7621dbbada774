package hostport

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAddressIsAcceptedOnlyWhole(t *testing.T) {
	for _, address := range []string{"db-1.example.com:7400", "db_1:1", "127.0.0.1:65535", "[::1]:7400", "[fe80::1%eth0]:7400"} {
		assert.NoError(t, ValidateEndpoint(address))
	}
	for _, address := range []string{
		"", "db1", "db1:", ":7400", "db1:0", "db1:65536", "db1:http", "db1:+7400", "db1:7400/photos", "db1:7400?tls=true", "db1:7400#a",
		"user@db1:7400", "//db1:7400", "http://db1:7400", "db1 db2:7400", "db1,db2:7400", "db1;db2:7400", " db1:7400", "db1\n:7400", "::1:7400",
	} {
		assert.ErrorContains(t, ValidateEndpoint(address), "is not HOST:PORT", address)
	}
	assert.NoError(t, ValidateListener(":7400"))
}

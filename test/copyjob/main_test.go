package copyjob

import (
	"testing"

	"github.com/telwick/telwick/test/jobtest"
)

func TestMain(m *testing.M) { jobtest.Main(m) }

version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, exhaustive, gocritic, intrange, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    exhaustive: {explicit-exhaustive: true}
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      # Test helpers, exported only for other test packages.
      - {path: "^test/(jobtest|recoverytest)/", linters: [revive], text: should have comment}
formatters:
  enable: [gofmt]
run:
  allow-parallel-runners: true

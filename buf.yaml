version: v2
modules:
  - path: .
    excludes:
      - proto
  - path: proto

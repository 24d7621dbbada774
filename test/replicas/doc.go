// Package replicas tests five replicas, and changes of the setting replicas, on virtual time and on real processes.
package replicas

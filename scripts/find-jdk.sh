# shellcheck shell=bash
# Sourced by the launcher and the scripts. Exports JAVA_HOME as a JDK 25 or later, or exits.

is_supported_jdk() {
    [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
        ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
    local candidate default_java
    default_java=$(readlink -f "$(command -v java)" || true)
    for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
        if is_supported_jdk "$candidate"; then
            export JAVA_HOME=$candidate
            return
        fi
    done
    cat >&2 <<'MESSAGE'
Quorate needs JDK 25 or later, and found none in JAVA_HOME, on PATH or under /usr/lib/jvm.
Install one, and set JAVA_HOME if it is in another directory:
  Debian 13, Ubuntu    sudo apt-get install openjdk-25-jdk-headless
  Fedora, RHEL         sudo dnf install java-25-openjdk-devel
  Any Linux            https://adoptium.net/temurin/releases/?version=25
MESSAGE
    exit 1
}

find_jdk

# Completion for atsfs. It reads the program's own help, so it cannot fall behind.
_atsfs() {
  local current=${COMP_WORDS[COMP_CWORD]} commands command="" word words=""
  commands=$("$1" --help | sed -n '/^Subcommands:/,/^$/ s/^  \([a-z][a-z-]*\) .*/\1/p')
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ -z $command ]] && grep -qxF -- "$word" <<<"$commands"; then command=$word; fi
  done
  if [[ $current == -* ]]; then
    words=$("$1" $command --help | sed -n 's/^  \(-.,\)\?\(--[a-z-]*\).*/\2/p')
  elif [[ -z $command ]]; then
    words=$commands
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}
complete -o default -F _atsfs atsfs

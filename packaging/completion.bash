# Completion for atsfs. It reads the program's own help, so it cannot fall behind.
_atsfs() {
  local current=${COMP_WORDS[COMP_CWORD]} commands command="" word words=""
  local list='/^[A-Z].*commands:$/,/^$/ s/^  \([a-z][a-z-]*\) .*/\1/p'
  commands=$("$1" --help | sed -n "$list")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ -n $word ]] && grep -qxF -- "$word" <<<"$commands"; then
      command+=" $word"
      commands=$("$1" $command --help | sed -n "$list")
    fi
  done
  if [[ $current == -* ]]; then
    words=$("$1" $command --help | sed -n 's/^  \(-.,\)\?\(--[a-z-]*\).*/\2/p')
  else
    words=$commands
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}
complete -o default -F _atsfs atsfs

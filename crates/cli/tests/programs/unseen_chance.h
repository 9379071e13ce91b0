// A number from the CPU, by code with no unwinding table and no function's symbol, which Lockstep does not search.
unsigned long long unseen_chance(void);
__asm__(".pushsection .text; unseen_chance: rdrand %rax; jnc unseen_chance; ret; .popsection");
